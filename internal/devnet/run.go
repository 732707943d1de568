package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/pico-markets/oracle/internal/home"
)

const (
	marketFileName = "market.toml"
	lockFileName   = "devnet.lock"
)

// Options are the arguments of `oracle devnet`.
type Options struct {
	Settings Settings
	// IsFlagSet tells the settings that the user gave from the defaults, which yield to a stored devnet.
	IsFlagSet func(name string) bool
	// Directory is created or resumed. If it is empty, a temporary one is used and removed.
	Directory string
	// MarketFile, if not empty, is the market of a new devnet, and sets its pairs.
	MarketFile string
	// Executable is the absolute path of the oracle binary.
	Executable string
	Output     io.Writer
}

// Run runs a market simulator, validators and gateways, and prints each verified round, until
// ctx ends or Output fails. It stops every child before it returns.
func Run(ctx context.Context, options Options) (err error) {
	if err := options.Settings.Validate(); err != nil {
		return err
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "oracle-devnet-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := loadState(options)
	if err != nil {
		return err
	}
	isResumed := len(current.Ports) > 0
	reservation, hasSamePorts, err := current.reservePorts()
	if err != nil {
		return err
	}
	defer reservation.Release()
	if isResumed && !hasSamePorts {
		fmt.Fprintln(options.Output, "The previous ports are in use, so each config.toml is generated again with new ones.")
	}
	network, err := current.generateFiles(options, hasSamePorts)
	if err != nil {
		return err
	}
	supervisor, err := NewSupervisor()
	if err != nil {
		return err
	}
	defer supervisor.Stop()
	exits, err := current.startChildren(supervisor, options, network.Manifest)
	if err != nil {
		return err
	}
	// A write to a pipe that nobody reads blocks, and must not delay the stop.
	printed := make(chan error, 1)
	go func() {
		printEndpoints(options, network)
		printed <- printRounds(ctx, options.Output, network, exits, isResumed)
	}()
	select {
	case <-ctx.Done():
		return nil
	case err := <-printed:
		return err
	}
}

func lockDirectory(directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("another devnet is running in --dir %s", directory)
	}
	return lock, err
}

func (s *state) generateFiles(options Options, keepsConfig bool) (*Network, error) {
	// Outside tools take a manifest for proof that the processes have started.
	if err := os.Remove(filepath.Join(options.Directory, manifestFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	simulator, pairs, err := s.saveState(options)
	if err != nil {
		return nil, err
	}
	spec := &Spec{KeySeed: s.KeySeed, GenesisTimeMs: s.GenesisTimeMs, Period: s.Settings.Period.Duration,
		EpochRounds: s.Settings.EpochRounds,
		Pairs:       pairs, Nodes: s.listNodes(), AddressSequence: s.AddressSequence, KeepsConfig: keepsConfig,
		MarketURL: "http://" + s.formatMarketAddress()}
	spec.NewCommand = func(node Node) []string {
		subcommand := map[home.Role]string{home.RoleValidator: "node", home.RoleGateway: "gateway"}[node.Role]
		// A devnet holds all its keys, and must resume after any time.
		return []string{options.Executable, subcommand, "--home", node.HomeDirectory, "--trust-expired-checkpoint"}
	}
	spec.Configure = func(id int, config *home.Config) {
		if config.Role == home.RoleValidator {
			config.Feed = simulator.FeedConfig(spec.MarketURL, id)
		}
	}
	return Generate(options.Directory, spec)
}

func (s *state) formatMarketAddress() string { return JoinAddress(LoopbackHost, s.Ports[0]) }

func (s *state) listNodes() []NodeSpec {
	nodes := make([]NodeSpec, s.Settings.countNodes())
	for id := range nodes {
		switch {
		case id < s.Settings.Validators:
			nodes[id] = NodeSpec{Role: home.RoleValidator, Weight: 1}
		case id < s.Settings.Validators+s.Settings.Standbys:
			nodes[id] = NodeSpec{Role: home.RoleValidator}
		default:
			nodes[id] = NodeSpec{Role: home.RoleGateway}
		}
	}
	AssignPorts(nodes, s.Ports[1:])
	return nodes
}

// startChildren returns a channel with one line for each child that exits.
func (s *state) startChildren(supervisor *Supervisor, options Options, manifest *Manifest) (<-chan string, error) {
	exits := make(chan string, 1+len(manifest.Nodes))
	reportExit := func(name, logFile string, process *Process) {
		exitState, _ := process.Wait()
		exits <- fmt.Sprintf("%s (pid %d) exited (%s) and is not restarted; its log is %s", name, process.PID(), exitState, logFile)
	}
	marketLog := filepath.Join(options.Directory, logDirectoryName, "market.log")
	marketProcess, err := supervisor.Start([]string{options.Executable, "market",
		"--config", filepath.Join(options.Directory, marketFileName), "--listen", s.formatMarketAddress()}, marketLog)
	if err != nil {
		return nil, fmt.Errorf("start the market: %w", err)
	}
	go reportExit("market", marketLog, marketProcess)
	processes, err := manifest.StartNodes(supervisor)
	if err != nil {
		return nil, err
	}
	for id, process := range processes {
		go reportExit(manifest.Nodes[id].Name, manifest.Nodes[id].LogFile, process)
	}
	return exits, manifest.Write(options.Directory)
}
