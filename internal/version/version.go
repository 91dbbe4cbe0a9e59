// Package version identifies the build.
package version

import "runtime/debug"

// Release is the version of the latest entry in CHANGELOG.md.
const Release = "0.6.0"

// Get returns Release, followed by the commit if the build recorded it: 0.6.0+1a2b3c4d.
func Get() string {
	version := Release
	info, _ := debug.ReadBuildInfo()
	if info == nil {
		return version
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			version += "+" + setting.Value[:min(8, len(setting.Value))]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			version += ".modified"
		}
	}
	return version
}
