package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// copyingCaller keeps a copy of each change of the catalog, for a later delivery. It loses some of the originals or their responses.
type copyingCaller struct {
	endpoint
	lossRate float64
	copies   []*wire.Request
}

func (d *copyingCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation != wire.Operation_OPERATION_CONTROL || router.IsReadOnly(request) {
		return d.endpoint.Call(ctx, address, request)
	}
	d.copies = append(d.copies, request.CloneVT())
	if !d.cluster.drawBool(d.lossRate) {
		return d.endpoint.Call(ctx, address, request)
	}
	if d.cluster.drawBool(0.5) {
		_, _ = d.endpoint.Call(ctx, address, request) // The response is lost.
	}
	return nil, errNoResponse
}

// lateSetting has the values 0 to 2. set fails if the cluster refuses a value.
type lateSetting struct {
	name string
	set  func(ctx context.Context, session *kvclient.Session, value int) error
	// isSet reports whether the cluster has value.
	isSet func(value int) bool
}

func listLateSettings(c *Cluster, reader *kvclient.Session, tenant keyspace.TenantID) []lateSetting {
	background := context.Background()
	getSettings := func() *wire.Settings {
		settings, err := reader.GetSettings(background)
		require.NoError(c, err)
		return settings
	}
	getRetention := func(value int) time.Duration { return c.config.Retention * time.Duration(value+1) }
	getMode := func(value int) wire.NodeMode { return wire.NodeMode(min(value, 1)) }
	return []lateSetting{
		{"retention", func(ctx context.Context, session *kvclient.Session, value int) error {
			return session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{
				Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(getRetention(value))}, KeepsOldVersions: value == 1,
			})
		}, func(value int) bool { return getSettings().RetentionNs == int64(getRetention(value)) }},
		{"tenant's retention", func(ctx context.Context, session *kvclient.Session, value int) error {
			return session.SetTenantRetention(ctx, tenant, kvclient.RetentionChange{Retention: time.Duration(value) * time.Hour, DeletesOldVersions: value == 0})
		}, func(value int) bool {
			return getSettings().MapTenantRetentions()[tenant] == time.Duration(value)*time.Hour
		}},
		{"limit", func(ctx context.Context, session *kvclient.Session, value int) error {
			return session.SetLimits(ctx, tenant, kvclient.LimitChange{OperationsPerSecond: new(float64(1000 * value))})
		}, func(value int) bool {
			limits, err := reader.GetLimits(background, kvclient.TenantInfo{ID: tenant})
			return err == nil && limits.OperationsPerSecond == float64(1000*value)
		}},
		{"balancing", func(ctx context.Context, session *kvclient.Session, value int) error {
			return session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_BalancingPaused{BalancingPaused: value > 0}})
		}, func(value int) bool { return getSettings().BalancingPaused == (value > 0) }},
		{"node's mode", func(ctx context.Context, session *kvclient.Session, value int) error {
			_, err := session.SetNodeMode(ctx, 1, new(getMode(value)))
			return err
		}, func(value int) bool {
			progress, err := reader.SetNodeMode(background, 1, nil)
			return err == nil && progress.Mode == getMode(value)
		}},
		{"backup", func(ctx context.Context, session *kvclient.Session, value int) (err error) {
			if value == 0 {
				_, err = session.StopBackup(ctx)
			} else {
				_, err = session.StartBackup(ctx, kvclient.BackupConfig{URL: fmt.Sprint(backupURL, value)})
			}
			return err
		}, func(value int) bool {
			status, err := reader.GetBackupStatus(background)
			if status.State == "stopped" {
				return err == nil && value == 0
			}
			return status.URL == fmt.Sprint(backupURL, value)
		}},
		{"tenant name", func(ctx context.Context, session *kvclient.Session, value int) error {
			existing, err := session.GetTenant(ctx, "guest")
			if value > 0 || existing.ID == 0 {
				existing, err = session.CreateTenant(ctx, "guest")
			}
			if value == 0 && err == nil {
				_, err = session.DeleteTenant(ctx, "guest", existing.ID)
			}
			return err
		}, func(value int) bool {
			_, err := reader.GetTenant(background, "guest")
			return (err == nil) == (value > 0)
		}},
	}
}

// Each operator has a session of its own. After every definite answer, all earlier attempts arrive, in a random order.
func TestLateChangeUndoesNoLaterOne(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		for _, setting := range listLateSettings(c, client.session, client.MustCreateTenant("acme").ID) {
			caller := &copyingCaller{endpoint: endpoint{cluster: c, process: &c.driver}}
			db := kvclient.New(router.New(router.Config{Caller: caller, Runtime: &c.driver, Seeds: c.addresses}), &c.driver)
			for range 20 {
				value := c.random.IntN(3)
				caller.lossRate = drawElement(c.random, 0, 0.6, 0.6, 1)
				ctx, cancel := c.driver.WithTimeout(context.Background(), time.Second)
				err := setting.set(ctx, db.NewSession(0), value)
				cancel()
				if code := wire.CodeOf(err); code != wire.Code_CODE_OK && code != wire.Code_CODE_CONDITION_FAILED {
					continue
				}
				wasSet := setting.isSet(value)
				require.True(c, wasSet || err != nil, "the %s is not set", setting.name)
				c.random.Shuffle(len(caller.copies), func(i, j int) { caller.copies[i], caller.copies[j] = caller.copies[j], caller.copies[i] })
				for _, late := range caller.copies[:min(len(caller.copies), 10)] {
					client.Do(late.CloneVT())
					require.Equal(c, wasSet, setting.isSet(value), "a late request changed the %s after the answer %v", setting.name, err)
				}
			}
			c.waitForSuccess("the setting is reset", func() error { return setting.set(context.Background(), client.session, 0) })
		}
	})
}
