// Command watch follows a pool with package client, and prints one bus's price
// in each interval as soon as it is saved.
//
//	go run ./examples/watch pool.json BUS
//
// If the replicas need tokens, set TIELINE_TOKENS to a line "URL TOKEN" for each.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"tieline.dev/tieline/client"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: watch pool.json BUS")
	}
	if err := watch(context.Background(), os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func watch(ctx context.Context, poolPath, busNumber string) error {
	bus, err := strconv.Atoi(busNumber)
	if err != nil {
		return err
	}
	poolFile, err := os.ReadFile(poolPath)
	if err != nil {
		return err
	}
	tokens := map[string]string{}
	for line := range strings.Lines(os.Getenv("TIELINE_TOKENS")) {
		url, token, _ := strings.Cut(line, " ")
		tokens[url] = strings.TrimSpace(token)
	}
	c, err := client.New(client.Config{Pool: poolFile, Tokens: tokens})
	if err != nil {
		return err
	}
	now, err := c.InForce(ctx)
	if err != nil {
		return err
	}
	for o, err := range c.Watch(ctx, max(now.Committed(), 1)) {
		if err != nil {
			return err
		}
		for n := o.First; !o.Saved && n <= o.Interval; n++ { // one refusal may cover several intervals
			fmt.Printf("interval %d: refused (%q); interval %d stays in force\n", n, o.Reason, o.InForce)
		}
		for _, b := range o.Buses {
			if b.Bus == bus {
				fmt.Printf("interval %d: %.2f $/MWh\n", o.Interval, b.LMP)
			}
		}
	}
	return nil
}
