package chain

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Package edwards25519 adds only projective points. With an affine one from a table, an addition takes 7 multiplications
// instead of 9. The formulas are those of RFC 8032, section 5.1.4, which are complete: they hold for all points of the curve.

// extendedPoint is the point (x/z, y/z), with t = x*y/z.
type extendedPoint struct{ x, y, z, t field.Element }

// affinePoint holds y+x, y-x and 2*d*x*y of the point (x, y).
type affinePoint struct{ sum, difference, product field.Element }

// doubleCurveConstant is 2*d, where d = -121665/121666.
var doubleCurveConstant = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Mult32(one, 121666)
	return d.Negate(d.Mult32(d.Invert(d), 2*121665))
}()

// convertToAffine shares one inversion among all points.
func convertToAffine(points []edwards25519.Point) []affinePoint {
	// products[index] is that of the z coordinates before index.
	products, inverse := make([]field.Element, len(points)), new(field.Element).One()
	for index := range points {
		_, _, z, _ := points[index].ExtendedCoordinates()
		products[index].Set(inverse)
		inverse.Multiply(inverse, z)
	}
	inverse.Invert(inverse)

	converted := make([]affinePoint, len(points))
	for index := len(points) - 1; index >= 0; index-- {
		x, y, z, t := points[index].ExtendedCoordinates()
		zInverse, p := products[index].Multiply(&products[index], inverse), &converted[index]
		inverse.Multiply(inverse, z)
		p.sum.Multiply(p.sum.Add(y, x), zInverse)
		p.difference.Multiply(p.difference.Subtract(y, x), zInverse)
		p.product.Multiply(p.product.Multiply(t, doubleCurveConstant), zInverse)
	}
	return converted
}

func (p *extendedPoint) setIdentity() {
	*p = extendedPoint{}
	p.y.One()
	p.z.One()
}

// addAffine adds q to p, or subtracts it if isNegated.
func (p *extendedPoint) addAffine(q *affinePoint, isNegated bool) {
	var a, b, c, d, e, f, g, h field.Element
	sum, difference, dMinusC, dPlusC := &q.sum, &q.difference, &f, &g
	if isNegated {
		sum, difference, dMinusC, dPlusC = difference, sum, &g, &f
	}
	a.Multiply(a.Subtract(&p.y, &p.x), difference)
	b.Multiply(b.Add(&p.y, &p.x), sum)
	c.Multiply(&p.t, &q.product)
	d.Add(&p.z, &p.z)
	dMinusC.Subtract(&d, &c)
	dPlusC.Add(&d, &c)
	p.setProducts(e.Subtract(&b, &a), &f, &g, h.Add(&b, &a))
}

func (p *extendedPoint) double() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Add(c.Square(&p.z), &c)
	h.Add(&a, &b)
	e.Subtract(&h, e.Square(e.Add(&p.x, &p.y)))
	g.Subtract(&a, &b)
	p.setProducts(&e, f.Add(&c, &g), &g, &h)
}

// setProducts is the last step of both formulas.
func (p *extendedPoint) setProducts(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}

// encode returns the canonical encoding: y, with the sign of x in the highest bit.
func (p *extendedPoint) encode() [32]byte {
	var zInverse, x, y field.Element
	zInverse.Invert(&p.z)
	encoded := [32]byte(y.Multiply(&p.y, &zInverse).Bytes())
	encoded[31] |= byte(x.Multiply(&p.x, &zInverse).IsNegative() << 7)
	return encoded
}
