package blackbox

import "slices"

// listChanges returns each key's net change between two timestamps. With since 0, that is the tenant's content.
func (m *model) listChanges(tenant string, since, at uint64) (changes []item) {
	for _, key := range m.sortedKeys[tenant] {
		id := keyID{tenant, key}
		if newest := m.findVisible(id, at); !newest.Deleted && newest.Timestamp > since {
			changes = append(changes, item{Key: key, Value: newest.Value, Timestamp: newest.Timestamp})
		} else if newest.Deleted && !m.findVisible(id, since).Deleted {
			changes = append(changes, item{Key: key, Deleted: true})
		}
	}
	return changes
}

// isUndetermined reports whether a write with an unknown outcome may add or remove change. k is nil for a key that no client has used.
func (k *keyState) isUndetermined(change item) bool {
	switch {
	case k == nil:
		return false
	case change.Deleted: // A deletion is listed only if the key had a value before, so either kind of write matters.
		return len(k.listUnresolvedStarts(kindPut))+len(k.listUnresolvedStarts(kindDelete)) > 0
	default:
		isKnown := slices.ContainsFunc(k.versions, func(v version) bool { return v.Timestamp == change.Timestamp && !v.isInferred })
		return !isKnown && len(k.listUnresolvedStarts(kindPut)) > 0
	}
}

// checkCopy compares a scan of changes or an export with the known versions.
func (m *model) checkCopy(p promise, o *operation) {
	expected, actual := m.listChanges(o.Tenant, o.Since, o.At), o.Copy
	if o.IsUnscanned {
		isUndetermined := func(change item) bool { return m.keys[keyID{o.Tenant, change.Key}].isUndetermined(change) }
		expected, actual = slices.DeleteFunc(expected, isUndetermined), slices.DeleteFunc(slices.Clone(actual), isUndetermined)
	}
	if o.IsReverse {
		slices.Reverse(expected)
	}
	isEqual := slices.EqualFunc(expected, actual, func(a, b item) bool {
		if o.IsKeysOnly {
			a.Value = ""
		}
		if a.Deleted && b.Timestamp > o.Since && b.Timestamp <= o.At {
			a.Timestamp = b.Timestamp // the model has only a lower bound for some tombstones
		}
		return a == b
	})
	m.verify(p, isEqual, "the copy differs from the tenant", o, expected)
}

// hasRestoredValues ignores timestamps, which a restore does not keep.
func (m *model) hasRestoredValues(o *operation) bool {
	return slices.EqualFunc(m.listChanges(o.Tenant, 0, o.At), o.Copy, func(a, b item) bool { return a.Key == b.Key && a.Value == b.Value })
}

// checkRestore compares a restored tenant with the original at the backup's timestamp. It may be absent only if its
// deletion had begun.
func (m *model) checkRestore(o *operation) {
	tenant, expected := m.findIncarnation(o.Tenant, o.At), m.listChanges(o.Tenant, 0, o.At)
	if o.Code == "tenant_not_found" {
		m.verify(promiseRestore, tenant == nil || tenant.deleteStart < o.End, "the tenant was not restored", o, tenant)
		return
	}
	m.verify(promiseRestore, o.Code == codeOK && tenant != nil && tenant.id == o.ID &&
		m.hasRestoredValues(o), "the restored tenant differs", o, tenant, expected)
}
