package server

// checkStorage finds nothing on macOS, which serves development only.
func checkStorage(string) ([]string, error) { return nil, nil }
