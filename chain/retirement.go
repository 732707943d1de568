package chain

import "time"

// MaxRetirementAge is how long the keys of a retired committee are assumed to stay secret. After
// that, their signatures prove no fork, and a root of trust that names the committee has expired.
const MaxRetirementAge = 14 * 24 * time.Hour
