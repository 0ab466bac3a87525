package cli

import "fmt"

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of: ${enum}."`
}

// Each script has the shell run keelson with the line so far in COMP_LINE.
var completionScripts = map[string]string{
	"bash": "complete -o default -C keelson keelson",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C keelson keelson",
	"fish": "complete -c keelson -a '(env COMP_LINE=(commandline -cp) keelson)'",
}

func (completionCommand) Help() string {
	return "For bash, add this to ~/.bashrc: source <(keelson completion bash)"
}

func (c *completionCommand) Run(console *Console) error {
	_, err := fmt.Fprintln(console.Out, completionScripts[c.Shell])
	return err
}
