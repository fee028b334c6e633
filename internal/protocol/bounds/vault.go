package bounds

import (
	"reflect"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// vaultBounds has the types of the vaults.
var vaultBounds = map[reflect.Type]fields{
	reflect.TypeFor[vault.Stamp]():     {"Run": {aToken}, "Seq": {aCount}},
	reflect.TypeFor[vault.Ref]():       {},
	reflect.TypeFor[vault.Entry]():     {"Piece TimeMs": {aCount}, "Box": {atMost(vault.MaxBoxBytes)}},
	reflect.TypeFor[vault.Note]():      {"Region": {anID}, "Term": {aToken}},
	reflect.TypeFor[vault.Row]():       {"Region": {anID}, "Claimed": {aToken}},
	reflect.TypeFor[vault.Inventory](): {"Replica Version": {anID}, "Tick": {aToken}, "Rows": {agents}},
	reflect.TypeFor[vault.Offer]():     {"Notes": {atMost(2)}, "Entries": {atMost(vault.MaxPageEntries)}},
	reflect.TypeFor[vault.Receipt]():   {"Notes": {atMost(2)}, "UsedBytes": {aCount}},
	reflect.TypeFor[vault.Want]():      {"Region": {anID}},
	reflect.TypeFor[vault.Page]():      {"Region": {anID}, "Entries": {atMost(vault.MaxPageEntries)}},
	reflect.TypeFor[vault.Gossip]():    {"Rows": {agents}, "Notes": {requested}, "Inventories": {replicas}},
	reflect.TypeFor[vault.Marks]():     {"Version": {anID}, "Ticks": {atMost(pool.MaxReplicas), aToken}},

	reflect.TypeFor[pool.VaultStart]():    {"Run": {aToken}, "Seq": {aCount}},
	reflect.TypeFor[pool.VaultSettings](): {"Days QuotaMiB": {aCount}},
}
