package sim

import (
	"slices"
	"time"
)

func (c *Cluster) visitCrossingLinks(side []*Node, visit func(out, in *Link)) {
	for _, inside := range side {
		for _, outside := range c.Nodes {
			if !slices.Contains(side, outside) {
				visit(c.GetLink(inside, outside), c.GetLink(outside, inside))
			}
		}
	}
}

func (s *swarm) degradeLinks(degrade func(out, in *Link)) { s.degradeLinksOf(s.drawNodes(), degrade) }

func (s *swarm) degradeLinksOf(side []*Node, degrade func(out, in *Link)) {
	s.visitCrossingLinks(side, degrade)
	s.sleepUpTo(maxFaultDuration)
	s.Logf("the links of %s heal", side)
	s.visitCrossingLinks(side, func(out, in *Link) {
		out.heal()
		in.heal()
	})
}

func (s *swarm) cutOneWay() {
	isOutbound := s.drawBool(0.5)
	s.degradeLinks(func(out, in *Link) { out.IsCut, in.IsCut = isOutbound, !isOutbound })
}

func (s *swarm) cutPair() {
	remainingCount := 1
	s.degradeLinks(func(out, in *Link) {
		if remainingCount > 0 && s.drawBool(0.5) {
			out.IsCut, in.IsCut, remainingCount = true, true, 0
		}
	})
}

func (s *swarm) delayLinks() {
	s.degradeLinks(func(out, in *Link) {
		if link := drawElement(s.random, out, in); s.drawBool(0.5) {
			link.Delay = s.drawDuration(0, 600*time.Millisecond)
		} else {
			link.BulkDelay = s.drawDuration(0, 2*time.Second)
		}
	})
}

func (s *swarm) dropCalls() {
	node := s.drawNodes()[0]
	node.DropsCalls = true
	s.sleepUpTo(maxFaultDuration)
	node.DropsCalls = false
}
