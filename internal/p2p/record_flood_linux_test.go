package p2p

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	contentHandshake       = 22
	contentApplicationData = 23
	// keyUpdatesPerByte is the number of consecutive KeyUpdate messages that crypto/tls accepts.
	keyUpdatesPerByte = 16
)

// recordEncoder is the sending half of TLS_AES_128_GCM_SHA256. crypto/tls has no method that sends a KeyUpdate.
type recordEncoder struct {
	secret, iv []byte
	aead       cipher.AEAD
	sequence   uint64
	records    []byte
}

func expandLabel(secret []byte, label string, length int) []byte {
	info := append(append([]byte{0, byte(length), byte(len("tls13 " + label))}, "tls13 "+label...), 0)
	key, _ := hkdf.Expand(sha256.New, secret, string(info), length)
	return key
}

func (e *recordEncoder) setSecret(secret []byte) {
	block, _ := aes.NewCipher(expandLabel(secret, "key", 16))
	e.aead, _ = cipher.NewGCM(block)
	e.secret, e.iv, e.sequence = secret, expandLabel(secret, "iv", 12), 0
}

func (e *recordEncoder) appendRecord(contentType byte, content []byte) {
	header := binary.BigEndian.AppendUint16([]byte{contentApplicationData, 3, 3}, uint16(len(content)+1+e.aead.Overhead()))
	nonce := binary.BigEndian.AppendUint64(bytes.Clone(e.iv[:4]), binary.BigEndian.Uint64(e.iv[4:])^e.sequence)
	e.records = e.aead.Seal(append(e.records, header...), nonce, append(bytes.Clone(content), contentType), header)
	e.sequence++
}

func (e *recordEncoder) appendKeyUpdate() {
	e.appendRecord(contentHandshake, []byte{24, 0, 0, 1, 0})
	e.setSecret(expandLabel(e.secret, "traffic upd", sha256.Size))
}

func encodeFrame(kind frameKind, payload []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(kind)<<24|uint32(len(payload))), make([]byte, 8)...), payload...)
}

// connectWithEncoder completes the handshake of non-member with the node at address.
func connectWithEncoder(t testing.TB, nonMember *Network, address string) (net.Conn, *recordEncoder) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write(append([]byte(preambleMagic), nonMember.self[:]...))
	require.NoError(t, err)
	var keyLog bytes.Buffer
	tlsConn := tls.Client(conn,
		&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*nonMember.certificate.Load()}, KeyLogWriter: &keyLog})
	require.NoError(t, tlsConn.Handshake())
	if tlsConn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("the cipher suite is not TLS_AES_128_GCM_SHA256")
	}
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
	require.NoError(t, err)
	encoder := new(recordEncoder)
	encoder.setSecret(secret)
	encoder.appendRecord(contentApplicationData, encodeFrame(frameHello, nonMember.newHello(1).encode()))
	_, err = conn.Write(encoder.records)
	require.NoError(t, err)
	encoder.records = nil
	return conn, encoder
}

func getProcessCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// It is not parallel, because it reads the CPU time of the process.
func TestKeyUpdatesOfANonMemberAreRateLimited(t *testing.T) {
	const duration = 2 * time.Second
	node := startNode(t, 0)
	node.SetMesh(getKeys(0, 1))
	conn, encoder := connectWithEncoder(t, startNode(t, 9).Network, node.config.AdvertisedAddress)
	// One message of 100 KiB is within every limit for a non-member.
	for _, value := range encodeFrame(frameMessage, make([]byte, 100<<10)) {
		for range keyUpdatesPerByte {
			encoder.appendKeyUpdate()
		}
		encoder.appendRecord(contentApplicationData, []byte{value})
	}
	start, initialCPUTime := time.Now(), getProcessCPUTime(t)
	require.NoError(t, conn.SetWriteDeadline(start.Add(duration)))
	byteCount, _ := conn.Write(encoder.records)
	time.Sleep(time.Until(start.Add(duration)))
	require.Less(t, getProcessCPUTime(t)-initialCPUTime, duration/4,
		"CPU time in %s for %d bytes of one non-member, whose limit is 1 MiB a second; failures: %v",
		duration, byteCount, node.GetStats().Failures)
}

func TestRecordsAndPaddingBeyondTheFramesCloseTheConnection(t *testing.T) {
	for name, appendRecords := range map[string]func(*recordEncoder, []byte){
		"one record per byte": func(encoder *recordEncoder, frame []byte) {
			for _, value := range frame {
				encoder.appendRecord(contentApplicationData, []byte{value})
			}
		},
		"padding": func(encoder *recordEncoder, frame []byte) {
			encoder.appendRecord(0, append(append(frame, contentApplicationData), make([]byte, 16_000)...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, 0)
			conn, encoder := connectWithEncoder(t, startNode(t, 9).Network, node.config.AdvertisedAddress)
			appendRecords(encoder, encodeFrame(frameMessage, nil))
			appendRecords(encoder, encodeFrame(frameMessage, nil))
			_, err := conn.Write(encoder.records)
			require.NoError(t, err)
			node.waitForFailure(failureFlood)
		})
	}
}
