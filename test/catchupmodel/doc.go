// Package catchupmodel measures a catch-up of three production nodes in virtual time, on models of several kinds of
// disk and link. Processors take no time, so a result depends only on the code and the seed:
//
//	go test ./test/catchupmodel -run '^$' -bench . -benchtime 1x
package catchupmodel
