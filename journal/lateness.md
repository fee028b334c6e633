# No lateness makes work

To be completed with this change's figures.
