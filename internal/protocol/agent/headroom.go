package agent

// SetPrivateHeadroom changes Config.PrivateHeadroom, for a node that has found another setting in its vault.
func (a *Agent) SetPrivateHeadroom(private bool) { a.cfg.PrivateHeadroom = private }
