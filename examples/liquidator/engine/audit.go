package engine

// Audit counts the book's errors, given the accounts that the newest round liquidated. One of those is wrongful if it was
// solvent by more than toleranceBps at every one of truePrices. An open account is missed if it was insolvent by as much
// at every one, whatever the oracle has published. Each element of truePrices has one price for each of BookConfig.Pairs;
// several describe a sampling interval.
func (b *Book) Audit(liquidated []int, toleranceBps float64, truePrices ...[]float64) (wrongfulCount, missedCount int) {
	var truths [][]valuation
	for _, prices := range truePrices {
		truths = append(truths, newExactValuations(prices))
	}
	// sign is 1 to test for solvency, and -1 for insolvency.
	exceedsTolerance := func(current *account, sign float64) bool {
		for _, truth := range truths {
			if collateral, debt := current.computeValues(truth); sign*(collateral-debt) <= debt*toleranceBps/1e4 {
				return false
			}
		}
		return true
	}
	for _, index := range liquidated {
		if exceedsTolerance(&b.accounts[index], 1) {
			wrongfulCount++
		}
	}
	for index := range b.accounts {
		if current := &b.accounts[index]; !current.isClosed && exceedsTolerance(current, -1) {
			missedCount++
		}
	}
	return wrongfulCount, missedCount
}
