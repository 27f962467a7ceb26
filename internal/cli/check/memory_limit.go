package check

func (r *Report) checkMemoryLimit(warning string) {
	if warning != "" {
		r.Findings.addAdvice("", "memory_limit: 64MiB", "%s", warning)
	}
}
