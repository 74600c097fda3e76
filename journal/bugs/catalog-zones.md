# The catalog lost a zone, or had its majority in one

Found twice by an independent model that tested the operator's commands.

**Symptom.** A blocked decommission shrank the catalog from zones `a,a,b,b,c` to `a,b,b`. Two new nodes in one zone grew it from `a,b,c` to `a,a,a,b,c`. The loss of one zone then stopped the cluster.

**Cause.** The number of voters depended only on the number of nodes, and only some stages of the planner looked at zones.

**Fix.** With three or more zones, at most two nodes of a zone count toward five voters, at `init` too. The catalog begins to grow only if all five can be placed now.
Every change of members passes `keepsZoneSpread`. A shrinking catalog keeps its live voters while another one is down.

**Tests.** `zones_test.go` in `internal/controller`. Three older tests required five voters for zones such as `a,a,a,b,c`, and now require three there.

**Cost.** Such a cluster's catalog has three voters, so it survives any zone but no longer any two nodes. An existing one shrinks by itself. A catalog that grows or shrinks passes through four voters, two of them in one zone.
