package bucket

const (
	ownPrefix  = "_keelson/"
	ledgerArea = "ledger"
	// LedgerPrefix holds the ledgers.
	LedgerPrefix = ownPrefix + ledgerArea + "/"
	// TrialSuffix ends a key that is written only with NoETag, to see whether the store would allow a write.
	TrialSuffix = ".trial"
	// NoETag is that of no object.
	NoETag = `"00000000000000000000000000000000"`
)
