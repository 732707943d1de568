package disktest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

const sectorSize = 512

// Recorder replaces the sync calls of the code that writes one directory tree, and tracks which data they make durable.
// It assumes that a new directory is durable at once. It is not safe for concurrent use.
type Recorder struct {
	root string
	// files keeps every file open, so that no inode number is used twice.
	files   map[uint64]*os.File
	durable treeState
	points  []CrashPoint
}

// treeState holds the inode of each file by its relative path, and the content of each inode.
type treeState struct {
	inodes   map[string]uint64
	contents map[uint64][]byte
}

// CrashPoint is the state of the tree at one instant.
type CrashPoint struct{ durable, current treeState }

// NewRecorder takes the present content of root for durable.
func NewRecorder(root string) (recorder *Recorder, err error) {
	recorder = &Recorder{root: root, files: map[uint64]*os.File{}}
	recorder.durable, err = recorder.readTree()
	return recorder, err
}

// Close releases the files of the tree.
func (r *Recorder) Close() (err error) {
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Sync records a crash point, and then marks the content of a file, or the entries of a directory, as durable.
// The writes between two syncs have no order, so these points cover a crash at every write.
func (r *Recorder) Sync(file *os.File) error {
	point, err := r.capturePoint()
	if err != nil {
		return err
	}
	r.points = append(r.points, point)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r.durable = treeState{maps.Clone(r.durable.inodes), maps.Clone(r.durable.contents)}
	if !info.IsDir() {
		r.durable.contents[getInode(info)] = point.current.contents[getInode(info)]
		return nil
	}
	directory := filepath.Clean(file.Name())
	isEntry := func(path string, _ uint64) bool { return filepath.Dir(filepath.Join(r.root, path)) == directory }
	maps.DeleteFunc(r.durable.inodes, isEntry)
	for path, inode := range point.current.inodes {
		if isEntry(path, inode) {
			r.durable.inodes[path] = inode
		}
	}
	return nil
}

// WriteSynced writes data at offset, and calls Sync.
func (r *Recorder) WriteSynced(file *os.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return r.Sync(file)
}

// TakeCrashPoints returns the points since the last call, followed by that of the present instant.
func (r *Recorder) TakeCrashPoints() ([]CrashPoint, error) {
	last, err := r.capturePoint()
	points := r.points
	r.points = nil
	return append(points, last), err
}

func (r *Recorder) capturePoint() (CrashPoint, error) {
	current, err := r.readTree()
	return CrashPoint{r.durable, current}, err
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (r *Recorder) readTree() (treeState, error) {
	state := treeState{map[string]uint64{}, map[uint64][]byte{}}
	return state, fs.WalkDir(os.DirFS(r.root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		inode := getInode(info)
		if r.files[inode] == nil {
			if r.files[inode], err = os.Open(filepath.Join(r.root, path)); err != nil {
				return err
			}
		}
		state.inodes[path], state.contents[inode] = inode, make([]byte, info.Size())
		_, err = io.ReadFull(io.NewSectionReader(r.files[inode], 0, info.Size()), state.contents[inode])
		return err
	})
}

// WriteImage writes into an empty directory what a crash at p can leave. Each unsynced directory entry, file size and sector
// survives with survivalProbability: 1 is a killed process, and 0 a power loss that keeps only synced data.
func (p CrashPoint) WriteImage(directory string, survivalProbability float64, random *rand.Rand) error {
	isSurviving := func() bool { return random.Float64() < survivalProbability }
	paths := slices.AppendSeq(slices.Collect(maps.Keys(p.durable.inodes)), maps.Keys(p.current.inodes))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		inode, isPresent := p.durable.inodes[path]
		if isSurviving() {
			inode, isPresent = p.current.inodes[path]
		}
		if !isPresent {
			continue
		}
		content := p.durable.contents[inode]
		if current, isLinked := p.current.contents[inode]; isLinked {
			content = mixSectors(content, current, isSurviving)
		}
		path = filepath.Join(directory, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

func mixSectors(durable, current []byte, isSurviving func() bool) []byte {
	mixed := make([]byte, len(durable))
	if isSurviving() {
		mixed = make([]byte, len(current))
	}
	copy(mixed, durable)
	for offset, end := 0, min(len(mixed), len(current)); offset < end; offset += sectorSize {
		if isSurviving() {
			copy(mixed[offset:min(offset+sectorSize, end)], current[offset:])
		}
	}
	return mixed
}
