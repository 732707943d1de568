// Package topology defines the network layouts that the simulator and the lab share.
package topology

import (
	"fmt"
	"math"
	"time"
)

// Topology is a set of regions and the round trips between them. Node i is in region i mod len(Regions).
type Topology struct {
	Name    string
	Regions []string
	// roundTrips is symmetric, and indexed by region.
	roundTrips [][]time.Duration
}

// localRoundTrip is the round trip between two nodes of one region.
const localRoundTrip = 2 * time.Millisecond

var wan5Regions = []string{"us-east", "us-west", "eu", "ap-northeast", "ap-southeast"}

// LAN has the regions of WAN5, for selecting nodes, and no delay.
var LAN = newTopology("lan", wan5Regions, func(int, int) time.Duration { return 0 })

// WAN5 has five cloud regions, so a node of 120 has 23 peers within 2 ms.
var WAN5 = newTopology("wan5", wan5Regions, func(a, b int) time.Duration {
	return time.Millisecond * [5][5]time.Duration{
		{2, 65, 85, 150, 215},
		{65, 2, 145, 100, 170},
		{85, 145, 2, 225, 160},
		{150, 100, 225, 2, 70},
		{215, 170, 160, 70, 2},
	}[a][b]
})

// Cities30 has 30 cities on six continents, so a node of 120 has few peers within 8 ms.
// Its round trips are modeled from distances, not measured.
var Cities30 = newCityTopology("cities30", []city{
	{"ashburn", 39.04, -77.49}, {"frankfurt", 50.11, 8.68}, {"tokyo", 35.68, 139.69},
	{"san-jose", 37.34, -121.89}, {"london", 51.51, -0.13}, {"singapore", 1.35, 103.82},
	{"chicago", 41.88, -87.63}, {"helsinki", 60.17, 24.94}, {"seoul", 37.57, 126.98},
	{"sao-paulo", -23.55, -46.63}, {"amsterdam", 52.37, 4.90}, {"sydney", -33.87, 151.21},
	{"dallas", 32.78, -96.80}, {"warsaw", 52.23, 21.01}, {"hong-kong", 22.32, 114.17},
	{"toronto", 43.65, -79.38}, {"madrid", 40.42, -3.70}, {"mumbai", 19.08, 72.88},
	{"seattle", 47.61, -122.33}, {"milan", 45.46, 9.19}, {"dubai", 25.20, 55.27},
	{"miami", 25.76, -80.19}, {"dublin", 53.35, -6.26}, {"jakarta", -6.21, 106.85},
	{"los-angeles", 34.05, -118.24}, {"istanbul", 41.01, 28.98}, {"johannesburg", -26.20, 28.05},
	{"denver", 39.74, -104.99}, {"stockholm", 59.33, 18.07}, {"taipei", 25.03, 121.57},
})

// Find returns the topology with the given name.
func Find(name string) (*Topology, error) {
	for _, topology := range []*Topology{LAN, WAN5, Cities30} {
		if topology.Name == name {
			return topology, nil
		}
	}
	return nil, fmt.Errorf("unknown topology %q, expected lan, wan5 or cities30", name)
}

// GetRegion returns the index of node's region.
func (t *Topology) GetRegion(node int) int { return node % len(t.Regions) }

// GetRoundTrip returns the round-trip time between two nodes.
func (t *Topology) GetRoundTrip(a, b int) time.Duration {
	return t.roundTrips[t.GetRegion(a)][t.GetRegion(b)]
}

// GetDelay returns the one-way delay between two nodes.
func (t *Topology) GetDelay(from, to int) time.Duration { return t.GetRoundTrip(from, to) / 2 }

func newTopology(name string, regions []string, getRoundTrip func(a, b int) time.Duration) *Topology {
	topology := &Topology{Name: name, Regions: regions, roundTrips: make([][]time.Duration, len(regions))}
	for a := range regions {
		for b := range regions {
			topology.roundTrips[a] = append(topology.roundTrips[a], getRoundTrip(a, b))
		}
	}
	return topology
}

// city has its coordinates in degrees.
type city struct {
	name                string
	latitude, longitude float64
}

func newCityTopology(name string, cities []city) *Topology {
	const (
		fiberKmPerMs = 200
		// routeFactor is the length of a route over the great-circle distance. It gives 90 ms between
		// Ashburn and London, and 235 ms between Ashburn and Singapore, close to the values of WAN5.
		routeFactor = 1.5
		// resolution keeps the last bits of the trigonometric functions, which differ by platform, out of simulations.
		resolution = 100 * time.Microsecond
	)
	regions := make([]string, len(cities))
	for index, city := range cities {
		regions[index] = city.name
	}
	return newTopology(name, regions, func(a, b int) time.Duration {
		milliseconds := 2 * routeFactor * computeDistanceKm(cities[min(a, b)], cities[max(a, b)]) / fiberKmPerMs
		return localRoundTrip + time.Duration(milliseconds*float64(time.Millisecond)).Round(resolution)
	})
}

// computeDistanceKm returns the great-circle distance, by the haversine formula.
func computeDistanceKm(a, b city) float64 {
	const earthRadiusKm, radiansPerDegree = 6371, math.Pi / 180
	haversine := func(degrees float64) float64 { return (1 - math.Cos(degrees*radiansPerDegree)) / 2 }
	cosineProduct := math.Cos(a.latitude*radiansPerDegree) * math.Cos(b.latitude*radiansPerDegree)
	return 2 * earthRadiusKm * math.Asin(math.Sqrt(haversine(a.latitude-b.latitude)+cosineProduct*haversine(a.longitude-b.longitude)))
}
