// Package fault makes the world fail around a real process: its links ([Network]), its bucket
// ([Bucket]), its disk ([Disk]) and its share of the CPU ([Starve]). [Attach] puts
// a local cluster behind them.
//
// Everything here acts from outside, so a node holds no hooks and any build of it can be tested.
package fault
