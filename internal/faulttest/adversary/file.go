package adversary

import (
	"fmt"
	"os"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// Fault is a sim.Fault that JSON can hold. One of the pointers is set.
type Fault struct {
	At, Duration time.Duration
	Nodes        []int

	Approve      *sim.Approve
	ClockStep    *sim.ClockStep
	Crash        *sim.Crash
	Disconnect   *sim.Disconnect
	DiskFull     *sim.DiskFull
	Partition    *sim.Partition
	Pause        *sim.Pause
	Reorder      *sim.Reorder
	SlowLinks    *sim.SlowLinks
	SourceOutage *sim.SourceOutage
	Unreliable   *sim.Unreliable
}

func newFault(original sim.Fault) Fault {
	fault := Fault{At: original.At, Duration: original.Duration, Nodes: original.Nodes}
	effect := reflect.ValueOf(original.Effect)
	pointer := reflect.New(effect.Type())
	pointer.Elem().Set(effect)
	reflect.ValueOf(&fault).Elem().FieldByName(effect.Type().Name()).Set(pointer)
	return fault
}

func (f *Fault) getEffect() sim.Effect {
	for _, field := range reflect.ValueOf(f).Elem().Fields() {
		if field.Kind() == reflect.Pointer && !field.IsNil() {
			return field.Elem().Interface().(sim.Effect)
		}
	}
	return nil
}

var jsonOptions = json.JoinOptions(json.OmitZeroStructFields(true), json.Deterministic(true), json.RejectUnknownMembers(true),
	json.WithMarshalers(json.MarshalFunc(func(duration time.Duration) ([]byte, error) { return json.Marshal(duration.String()) })),
	json.WithUnmarshalers(json.UnmarshalFunc(func(data []byte, duration *time.Duration) (err error) {
		var text string
		if err = json.Unmarshal(data, &text); err == nil {
			*duration, err = time.ParseDuration(text)
		}
		return err
	})))

// Encode returns JSON with one fault or rule per line.
func (a *Attack) Encode() []byte {
	header := *a
	header.Faults = nil
	header.Rules = nil
	data := encodeValue(header)
	return append(appendList(appendList(data[:len(data)-1], "Faults", a.Faults), "Rules", a.Rules), "}\n"...)
}

func encodeValue(value any) []byte {
	data, err := json.Marshal(value, jsonOptions, jsontext.SpaceAfterComma(true))
	if err != nil {
		panic(fmt.Sprintf("adversary: encode %T: %v", value, err))
	}
	return data
}

func appendList[T any](data []byte, name string, values []T) []byte {
	data = fmt.Appendf(data, ",\n %q:[", name)
	for index, value := range values {
		data = fmt.Appendf(data, "%s\n  %s", ","[:min(index, 1)], encodeValue(value))
	}
	return append(data, ']')
}

// ReadAttack reads a file that holds the output of Attack.Encode.
func ReadAttack(path string) (*Attack, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	attack := new(Attack)
	if err = json.Unmarshal(data, attack, jsonOptions); err == nil {
		err = attack.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return attack, nil
}
