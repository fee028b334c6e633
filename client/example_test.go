package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"tieline.dev/tieline/client"
)

func ExampleClient_InForce() {
	poolFile, err := os.ReadFile("pool.json")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{Pool: poolFile})
	if err != nil {
		log.Fatal(err)
	}
	now, err := c.InForce(context.Background())
	if unconfirmed, ok := errors.AsType[*client.UnconfirmedError](err); ok {
		log.Print("no majority is up, so there may be a newer dispatch")
		now = unconfirmed.LastKnown
	} else if err != nil {
		log.Fatal(err)
	}
	if d := now.Dispatch; d != nil {
		fmt.Printf("interval %d (%s) costs $%.2f/h\n", d.Interval, now.State, d.CostPerH)
	}
}
