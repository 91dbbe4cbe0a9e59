package lab

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pacelog/internal/loadgen"
	"pacelog/test/lab/throttle"
)

// Step is one entry of the schedule.
type Step struct {
	// After is the time from the end of the previous step.
	After  time.Duration `yaml:"after"`
	Action string        `yaml:"action"`
	// For, if set, undoes the action after this time, and only then does the step end.
	For    time.Duration `yaml:"for"`
	Target string        `yaml:"target"`

	LimitOverrides `yaml:",inline"`
	Cores          float64           `yaml:"cores"`
	Share          float64           `yaml:"share"`
	Fault          string            `yaml:"fault"`
	Peers          string            `yaml:"peers"`
	Direction      string            `yaml:"direction"`
	Bytes          *Size             `yaml:"bytes"`
	Workload       string            `yaml:"workload"`
	Rate           *float64          `yaml:"rate"`
	Count          int               `yaml:"count"`
	Settings       map[string]string `yaml:"settings"`
	Timeout        time.Duration     `yaml:"timeout"`
	Downtime       time.Duration     `yaml:"downtime"`
	Steps          []*Step           `yaml:"steps"`
	Branches       [][]*Step         `yaml:"branches"`

	target, peers target
}

// Actions that order other steps.
const (
	repeatAction   = "repeat"
	parallelAction = "parallel"
	waitAction     = "wait"
)

var diskFaults = map[string]throttle.DiskFault{
	"none": throttle.DiskHealthy, "hang": throttle.DiskHangs, "error": throttle.DiskFails, "full": throttle.DiskFull,
}

// getParameters returns the keys that the step sets, beside after and action.
func (s *Step) getParameters() (keys []string) {
	for key, isSet := range map[string]bool{
		"for": s.For != 0, "target": s.Target != "", "disk_rate": s.DiskRate != nil, "fsync": s.SyncLatency != nil, "disk_request": s.RequestTime != nil,
		"network_rate": s.NetworkRate != nil, "delay": s.Delay != nil, "jitter": s.Jitter != nil, "cores": s.Cores != 0, "fault": s.Fault != "",
		"peers": s.Peers != "", "direction": s.Direction != "", "bytes": s.Bytes != nil, "workload": s.Workload != "",
		"rate": s.Rate != nil, "count": s.Count != 0, "settings": s.Settings != nil, "timeout": s.Timeout != 0,
		"share": s.Share != 0, "steps": s.Steps != nil, "branches": s.Branches != nil, "downtime": s.Downtime != 0,
	} {
		if isSet {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// completeSteps validates steps. previous is the latest target before them, and is updated.
func (s *Scenario) completeSteps(steps []*Step, path string, previous *target) error {
	for index, step := range steps {
		stepPath := fmt.Sprintf("%s.%d", path, index)
		if step == nil {
			return fmt.Errorf("%s is empty", stepPath)
		}
		if err := s.completeStep(step, previous); err != nil {
			return fmt.Errorf("%s: %w", stepPath, err)
		}
		if err := s.completeSteps(step.Steps, stepPath+".steps", previous); err != nil {
			return err
		}
		for position, branch := range step.Branches {
			if err := s.completeSteps(branch, fmt.Sprintf("%s.branches.%d", stepPath, position), new(*previous)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Scenario) completeStep(step *Step, previous *target) (err error) {
	step.Action = cmp.Or(step.Action, waitAction)
	definition, ok := actions[step.Action]
	if !ok {
		return fmt.Errorf("action %q is not one of %v", step.Action, slices.Sorted(maps.Keys(actions)))
	}
	parameters := step.getParameters()
	for _, key := range parameters {
		if !slices.Contains(definition.required, key) && !slices.Contains(definition.optional, key) {
			return fmt.Errorf("action %s has no parameter %q; it takes %v", step.Action, key, slices.Concat(definition.required, definition.optional))
		}
	}
	for _, key := range definition.required {
		if !slices.Contains(parameters, key) {
			return fmt.Errorf("action %s needs the parameter %q", step.Action, key)
		}
	}
	if step.Target != "" {
		if step.target, err = s.parseTarget(step.Target); err != nil {
			return err
		}
		switch kind := step.target.kind; {
		case kind == previousTarget && previous.kind == "":
			return errors.New(`target "previous" follows no other target`)
		case kind == othersTarget || kind == everyoneTarget || kind == clientsTarget:
			return fmt.Errorf("%q is valid only as peers", step.Target)
		}
		*previous = step.target
	}
	if step.peers, err = s.parseTarget(cmp.Or(step.Peers, string(othersTarget))); err != nil {
		return err
	}
	step.Workload = cmp.Or(step.Workload, s.Workloads[0].Name)
	_, isFault := diskFaults[cmp.Or(step.Fault, "none")]
	switch {
	case step.After < 0 || step.For < 0 || step.Timeout < 0 || step.Count < 0 || step.Cores < 0 || step.Rate != nil && *step.Rate < 0:
		return errors.New("after, for, timeout, count, cores and rate must not be negative")
	case !(step.Share >= 0 && step.Share < 1):
		return fmt.Errorf("share %v is not between 0 and 1", step.Share)
	case !isFault:
		return fmt.Errorf("fault %q is not one of %v", step.Fault, slices.Sorted(maps.Keys(diskFaults)))
	case !slices.Contains([]string{"", "both", "outgoing", "incoming"}, step.Direction):
		return fmt.Errorf("direction %q is not both, outgoing or incoming", step.Direction)
	case !slices.ContainsFunc(s.Workloads, func(w loadgen.Workload) bool { return w.Name == step.Workload }):
		return fmt.Errorf("workload %q does not exist", step.Workload)
	case step.Action == repeatAction && step.Count == 0 && (s.Duration <= 0 || !takesTime(step.Steps)):
		return errors.New("a repeat without a count needs the scenario's duration, and a step with after or for")
	}
	return step.validate()
}

func takesTime(steps []*Step) bool {
	return slices.ContainsFunc(flattenSteps(steps), func(step *Step) bool { return step.After > 0 || step.For > 0 })
}

func flattenSteps(steps []*Step) (all []*Step) {
	for _, step := range steps {
		if step != nil {
			all = append(append(all, step), flattenSteps(slices.Concat(step.Steps, slices.Concat(step.Branches...)))...)
		}
	}
	return all
}
