package chain

import _ "github.com/pico-markets/oracle/internal/support/requirecgo" // It explains a build failure without cgo.
