package feed

import (
	"cmp"
	"maps"
	"net"
	"net/url"
	"path"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// formerVendorNames has the vendors that serve one API under two domains.
var formerVendorNames = map[string]string{"gate": "gateio", "htx": "huobi", "massive": "polygon"}

// identifyVendor returns "binance" for api.binance.com and data-api.binance.vision. An IP address or
// an unqualified host is usually a proxy or a simulator with one path per vendor. The result may then
// hold a secret part of the path, so it is never displayed.
func identifyVendor(address *url.URL) string {
	host := strings.TrimSuffix(strings.ToLower(address.Hostname()), ".")
	if _, label := findDomain(host); label != "" {
		return label
	}
	if net.ParseIP(host).IsLoopback() {
		host = "localhost"
	}
	port := address.Port()
	if port == "80" || port == "443" {
		port = ""
	}
	return net.JoinHostPort(host, port) + path.Clean("/"+address.Path)
}

// findDomain returns "binance.com" and "binance" for api.binance.com, and empty strings if host has no registrable domain.
func findDomain(host string) (domain, label string) {
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	domain, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil || net.ParseIP(host) != nil {
		return "", ""
	}
	label, _, _ = strings.Cut(domain, ".")
	return domain, label
}

func findURLDomain(rawURL string) (domain, label string) {
	address, err := url.Parse(rawURL)
	if err != nil {
		return "", ""
	}
	return findDomain(address.Hostname())
}

// isHostOfVendor reports whether vendor is the domain of host, or the label of that domain. A label stands for its .com domain,
// and for those of its preset and of vendorURL. Any other, such as binance.us, may belong to another company.
func isHostOfVendor(host, vendor, vendorURL string) bool {
	domain, label := findDomain(host)
	presetDomain, _ := findURLDomain(presets[label].url)
	urlDomain, _ := findURLDomain(vendorURL)
	labelDomains := []string{label + ".com", presetDomain, urlDomain}
	return domain != "" && (vendor == domain || vendor == label && slices.Contains(labelDomains, domain))
}

// hasVendorName takes a name in lower case.
func (c *SourceConfig) hasVendorName(name string) bool {
	names := []string{name}
	for currentName, formerName := range formerVendorNames {
		if name == currentName || name == formerName {
			names = []string{currentName, formerName}
		}
	}
	return slices.ContainsFunc(names, func(name string) bool {
		return name == c.Vendor || isHostOfVendor(name, c.Vendor, c.URL) || isHostOfVendor(c.Vendor, name, "")
	})
}

// includesVendor also holds if the vendor of other is any domain with the label that is the default of c.
func (c *SourceConfig) includesVendor(other *SourceConfig) bool {
	_, label := findDomain(other.Vendor)
	return c.hasVendorName(other.Vendor) || c.hasDefaultVendor && c.Vendor == label
}

// listVendorSources returns the sorted indexes of the sources that share the vote of sources[index], also through a third one.
func listVendorSources(sources []SourceConfig, index int) []int {
	indexes := []int{index}
	for position := 0; position < len(indexes); position++ {
		member := &sources[indexes[position]]
		for otherIndex := range sources {
			other := &sources[otherIndex]
			if !slices.Contains(indexes, otherIndex) && (member.includesVendor(other) || other.includesVendor(member)) {
				indexes = append(indexes, otherIndex)
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}

// findSourceEntries returns the key in p.Sources of the entry of sources[index], or "", and the keys whose exclude_pairs apply.
// Those are the source's name, all spellings of the vendor, and the label of a vendor that is the domain of its URL.
func (p *Policy) findSourceEntries(sources []SourceConfig, index int) (entryKey string, exclusionKeys []string) {
	source := &sources[index]
	vendorIndexes := listVendorSources(sources, index)
	urlDomain, urlLabel := findURLDomain(source.URL)
	var sourceKey string
	for _, key := range slices.Sorted(maps.Keys(p.Sources)) {
		name := strings.ToLower(key)
		switch {
		case strings.EqualFold(key, source.Name):
			sourceKey = key
			exclusionKeys = append(exclusionKeys, key)
		case slices.ContainsFunc(vendorIndexes, func(member int) bool { return sources[member].hasVendorName(name) }):
			if entryKey == "" || name == source.Vendor {
				entryKey = key
			}
			exclusionKeys = append(exclusionKeys, key)
		case name == urlLabel && source.Vendor == urlDomain:
			exclusionKeys = append(exclusionKeys, key)
		}
	}
	return cmp.Or(sourceKey, entryKey), exclusionKeys
}
