package core

// HandleExitToken takes the Config.ExitToken of a peer whose process has exited.
func (n *Node) HandleExitToken(token []byte) {
	if current := n.current.Load(); current != nil {
		current.store.HandleExitToken(token)
	}
}

// ListPeerAddresses returns the addresses of the nodes that share a shard with this one.
func (n *Node) ListPeerAddresses() (addresses []string) {
	if current := n.current.Load(); current != nil {
		for _, node := range current.store.ListPeerNodes() {
			if address, isKnown := n.router.FindAddress(node); isKnown {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}
