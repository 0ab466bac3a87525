package health

// quotaProblems is known only to a writer that was told the quota.
func (m *Monitor) quotaProblems() (p problems) {
	if m.traffic == nil {
		return nil
	}
	if err := m.traffic.Full(); err != nil {
		p.add(bucketQuota, "No point is written, since %s. Shorten a retention with --erase, or raise the quota and --bucket-quota.", err.Error())
	}
	return p
}
