// Package catchupmodel measures a catch-up of production nodes in virtual time, on models of several kinds of
// disk and link. Processors take no time, so a result depends only on the code and the seed. The second command runs
// the scenario of `pacelog-lab generate 7`, and prints where each disk's and link's time goes:
//
//	go test ./test/catchupmodel -run '^$' -bench CatchUp -benchtime 1x
//	go test ./test/catchupmodel -run '^$' -bench Generated -benchtime 1x -generated 7 -trace
package catchupmodel
