package localcluster

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// SetRetention changes the stored retention. Config.Retention applies only when the cluster is created.
func (c *Cluster) SetRetention(ctx context.Context, retention time.Duration) error {
	operator := c.NewOperator()
	defer operator.Close()
	_, err := operator.Control(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ChangeSettings{
		ChangeSettings: &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)}},
	}})
	return err
}
